<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.convoy</groupId>
    <artifactId>convoy</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>convoy-distributed</artifactId>
  <dependencies>
    <dependency>
      <groupId>dev.convoy</groupId>
      <artifactId>convoy-execution</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.convoy</groupId>
      <artifactId>convoy-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
