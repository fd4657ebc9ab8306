<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>skytile</groupId><artifactId>skytile</artifactId><version>${revision}</version></parent>
  <artifactId>skytile-observatory</artifactId>
  <description>What an observatory runs beside the nodes: sending, deploying, loading and backing up</description>

  <dependencies>
    <dependency><groupId>skytile</groupId><artifactId>skytile-server</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>skytile</groupId><artifactId>skytile-core</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>skytile</groupId><artifactId>skytile-client</artifactId><version>${project.version}</version></dependency>
    <!-- Tests -->
    <dependency><groupId>skytile</groupId><artifactId>skytile-referee</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>skytile</groupId><artifactId>skytile-core</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
    <dependency><groupId>skytile</groupId><artifactId>skytile-client</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
    <dependency><groupId>skytile</groupId><artifactId>skytile-server</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
  </dependencies>
</project>
