<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.convoy</groupId>
    <artifactId>convoy</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>convoy-optimizer</artifactId>
  <dependencies>
    <dependency>
      <groupId>dev.convoy</groupId>
      <artifactId>convoy-parser</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.convoy</groupId>
      <artifactId>convoy-plan</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
