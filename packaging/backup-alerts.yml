# Prometheus alert rules for backup repositories. Every node reports every repository.
groups:
  - name: convoy-backups
    rules:
      - alert: ConvoyBackupOverdue
        expr: >
          min by (job, repository) (convoy_backup_age_seconds)
          > 2 * (max by (job, repository) (convoy_backup_interval_seconds) > 0)
        for: 10m
        labels:
          severity: critical
        annotations:
          summary: "The latest backup in {{ $labels.repository }} is {{ $value | humanizeDuration }} old."
      - alert: ConvoyBackupFailing
        expr: max by (job, repository) (convoy_backup_failures) > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "Backups to {{ $labels.repository }} fail. The status page has the error."
