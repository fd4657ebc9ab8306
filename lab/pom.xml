<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>skytile</groupId><artifactId>skytile</artifactId><version>${revision}</version></parent>
  <artifactId>skytile-lab</artifactId>
  <description>What no survey runs: the benchmarks, and among its tests the studies</description>

  <dependencies>
    <dependency><groupId>skytile</groupId><artifactId>skytile-observatory</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>skytile</groupId><artifactId>skytile-referee</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId><version>4.7.7</version></dependency>
    <!-- Tests and studies -->
    <dependency><groupId>skytile</groupId><artifactId>skytile-core</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
    <dependency><groupId>skytile</groupId><artifactId>skytile-client</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
    <dependency><groupId>skytile</groupId><artifactId>skytile-referee</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
    <dependency><groupId>skytile</groupId><artifactId>skytile-server</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
    <dependency><groupId>skytile</groupId><artifactId>skytile-observatory</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
    <!-- The brokers that the benchmarks compare with -->
    <dependency><groupId>org.apache.kafka</groupId><artifactId>kafka_2.13</artifactId><version>${kafka.version}</version><scope>test</scope></dependency>
    <dependency><groupId>org.apache.kafka</groupId><artifactId>kafka-server</artifactId><version>${kafka.version}</version><scope>test</scope></dependency>
    <dependency><groupId>org.postgresql</groupId><artifactId>postgresql</artifactId><version>42.7.15</version><scope>test</scope></dependency>
  </dependencies>
</project>
