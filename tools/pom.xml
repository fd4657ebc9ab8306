<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>skytile</groupId><artifactId>skytile</artifactId><version>${revision}</version></parent>
  <artifactId>skytile-tools</artifactId>
  <description>The command line, and the tests of the whole product</description>

  <properties>
    <!-- The verifier runs in the tests' own JVM. -->
    <test.fork.jit>4</test.fork.jit>
  </properties>

  <dependencies>
    <dependency><groupId>skytile</groupId><artifactId>skytile-server</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>skytile</groupId><artifactId>skytile-core</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>skytile</groupId><artifactId>skytile-client</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>skytile</groupId><artifactId>skytile-observatory</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>skytile</groupId><artifactId>skytile-lab</artifactId><version>${project.version}</version></dependency>
    <!-- Tests -->
    <dependency><groupId>skytile</groupId><artifactId>skytile-core</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
    <dependency><groupId>skytile</groupId><artifactId>skytile-server</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
    <dependency><groupId>skytile</groupId><artifactId>skytile-client</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
    <dependency><groupId>skytile</groupId><artifactId>skytile-referee</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
    <dependency><groupId>skytile</groupId><artifactId>skytile-observatory</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
    <dependency><groupId>skytile</groupId><artifactId>skytile-lab</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
    <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit</artifactId><version>1.5.1</version><scope>test</scope></dependency>
    <dependency><groupId>org.commonmark</groupId><artifactId>commonmark-ext-heading-anchor</artifactId><version>0.24.0</version><scope>test</scope></dependency>
    <!-- The tests of all modules can run on this class path, so it has the lab's driver too. -->
    <!-- The brokers that the benchmarks compare with -->
    <dependency><groupId>org.apache.kafka</groupId><artifactId>kafka_2.13</artifactId><version>${kafka.version}</version><scope>test</scope></dependency>
    <dependency><groupId>org.apache.kafka</groupId><artifactId>kafka-server</artifactId><version>${kafka.version}</version><scope>test</scope></dependency>
    <dependency><groupId>org.postgresql</groupId><artifactId>postgresql</artifactId><version>42.7.15</version><scope>test</scope></dependency>
    <dependency><groupId>org.seleniumhq.selenium</groupId><artifactId>selenium-chrome-driver</artifactId><version>4.53.0</version><scope>test</scope></dependency>
    <dependency><groupId>org.seleniumhq.selenium</groupId><artifactId>selenium-support</artifactId><version>4.53.0</version><scope>test</scope></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <id>libraries</id>
            <phase>package</phase>
            <goals><goal>copy-dependencies</goal></goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
              <silent>true</silent>
            </configuration>
          </execution>
          <!-- For scripts/run-class. -->
          <execution>
            <id>test-class-path</id>
            <phase>test-compile</phase>
            <goals><goal>build-classpath</goal></goals>
            <configuration><outputFile>${project.build.directory}/test-class-path</outputFile></configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- The tests of all modules in one queue, so that no module waits for another's last test. -->
    <profile>
      <id>one-queue</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <configuration>
              <skipTests>false</skipTests>
              <dependenciesToScan><dependency>skytile:*:test-jar</dependency></dependenciesToScan>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
