# Example alerts for Prometheus. docs/monitoring.md explains the metrics, and docs/runbook.md says what to do.
# Each of the five voters' machines reports on the whole cluster, so those rules combine their reports.

groups:
  - name: weir
    rules:
      # Lag rises and falls with each checkpoint, so this looks at its peaks. One quick recovery pages nobody.
      - alert: WeirOutputIsLate
        expr: max by (job) (max_over_time(weir_lag_seconds[1m])) > max by (job) (weir_lag_promise_seconds)
        for: 2m
        labels: { severity: page }
        annotations:
          summary: The output is {{ $value | humanizeDuration }} behind the input.
          runbook: docs/runbook.md#late-bills

      - alert: WeirInputOutrunsJob
        expr: max by (job) (avg_over_time(weir_lag_drift_ratio[2m])) > 0.02
        for: 3m
        labels: { severity: ticket }
        annotations:
          summary: The job falls behind by {{ $value | humanizePercentage }} of the time that passes.
          runbook: docs/runbook.md#late-bills

      - alert: WeirViewFails
        expr: max by (job) (weir_failing_views) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} views have no answer, and their sinks get nothing."
          runbook: docs/runbook.md#producers-consumers-and-readers

      # Allow for the time that an added job takes to start, or to backfill a new view.
      - alert: WeirAddedJobDoesNotRun
        expr: max by (job) (weir_jobs_not_running) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} added jobs have stopped, or have views without an answer."
          runbook: docs/runbook.md#producers-consumers-and-readers

      - alert: WeirTransactionIsStuck
        expr: max by (job) (weir_precommitted_age_seconds) > 60
        for: 1m
        labels: { severity: page }
        annotations:
          summary: A pre-committed transaction has waited {{ $value | humanizeDuration }}. It is safe, and not visible.
          runbook: docs/runbook.md#late-bills

      - alert: WeirHasNoQuorum
        expr: max by (job) (weir_quorum) == 0 or absent(weir_quorum)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No voter's machine reports a quorum, so nothing can be written or read.
          runbook: docs/runbook.md#a-lost-majority

      - alert: WeirFilesAreUnavailable
        expr: max by (job) (weir_unavailable_files) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} files have no copy on a running machine."
          runbook: docs/runbook.md#a-lost-machine

      # Repair starts by itself. Allow it the time that one machine's share takes to copy.
      - alert: WeirCopiesAreMissing
        expr: max by (job) (weir_missing_copies) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} files have too few copies."
          runbook: docs/runbook.md#a-lost-machine

      - alert: WeirMachineIsAiling
        expr: max by (job, machine) (weir_machine_healthy) == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Machine {{ $labels.machine }} is down, or one of its processes is.
          runbook: docs/runbook.md#a-lost-machine

      - alert: WeirDiskIsFilling
        expr: weir_disk_free_bytes / (weir_disk_free_bytes + weir_disk_used_bytes) < 0.2
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."
          runbook: docs/runbook.md#a-full-disk

      - alert: WeirInputOutrunsDisks
        expr: min by (job) (weir_input_room_seconds) < 24 * 3600
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The disks have room for {{ $value | humanizeDuration }} more of input. Then producers are refused.
          runbook: docs/runbook.md#a-full-disk

      - alert: WeirStoresAreFull
        expr: max by (job) (weir_full_stores) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} stores are out of space."
          runbook: docs/runbook.md#a-full-disk

      # The job goes on without its bucket for as long as the disks have room, so the lag does not show this.
      - alert: WeirBucketFails
        expr: max by (job) (weir_bucket_failing) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: The cluster's bucket fails, or has lost objects. `weir status` says which.
          runbook: docs/s3.md#when-something-is-wrong

      - alert: WeirHasNoBackup
        expr: max by (job) (weir_quorum) == 1 unless max by (job) (weir_backup_age_seconds)
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: This cluster has never been backed up.
          runbook: docs/backups.md#keeping-a-backup

      - alert: WeirBackupIsBehind
        expr: max by (job) (weir_backup_age_seconds) > 300
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The newest backup is {{ $value | humanizeDuration }} old.
          runbook: docs/backups.md#keeping-a-backup

      - alert: WeirCertificateExpires
        expr: weir_certificate_expiry_timestamp_seconds - time() < 30 * 24 * 3600
        labels: { severity: ticket }
        annotations:
          summary: The certificate of {{ $labels.instance }} ends in {{ $value | humanizeDuration }}.
          runbook: docs/security.md

      # Producers retry these errors by themselves, so those of one failover page nobody.
      - alert: WeirProducersAreRefused
        expr: sum by (job) (rate(weir_produce_errors_total{error=~"NotEnoughReplicas|RequestTimedOut"}[1m])) > 0
        for: 3m
        labels: { severity: page }
        annotations:
          summary: Brokers cannot store {{ $value | humanize }} batches a second.
          runbook: docs/runbook.md#producers-consumers-and-readers

      - alert: WeirProducersSendBadBatches
        expr: sum by (job, error) (increase(weir_produce_errors_total{error=~"InvalidRecord|InvalidTimestamp|MessageTooLarge|CorruptMessage|TopicAuthorizationFailed"}[10m])) > 0
        labels: { severity: ticket }
        annotations:
          summary: Batches are refused for good, with {{ $labels.error }}.
          runbook: docs/runbook.md#producers-consumers-and-readers

      - alert: WeirProducersWait
        expr: histogram_quantile(0.99, sum by (job, le) (rate(weir_produce_seconds_bucket[2m]))) > 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: One produce request in a hundred takes over {{ $value | humanizeDuration }}.
          runbook: docs/runbook.md#producers-consumers-and-readers

      # Lag rises and falls with each commit of offsets, so this compares its lowest points.
      - alert: WeirConsumerFallsBehind
        expr: max by (job, group, topic) (min_over_time(weir_consumer_lag_records[5m])) > 10000 + max by (job, group, topic) (min_over_time(weir_consumer_lag_records[5m] offset 5m))
        for: 6m
        labels: { severity: ticket }
        annotations:
          summary: The group {{ $labels.group }} is {{ $value | humanize }} records behind in {{ $labels.topic }}, and falls further.
          runbook: docs/runbook.md#producers-consumers-and-readers

      # These are the errors that are not the client's own.
      - alert: WeirQueriesFail
        expr: sum by (job, instance) (rate(weir_query_errors_total{sqlstate=~"57P03|53...|58...|XX..."}[1m])) > 0
        for: 3m
        labels: { severity: page }
        annotations:
          summary: The ledger node of {{ $labels.instance }} fails {{ $value | humanize }} queries a second.
          runbook: docs/runbook.md#producers-consumers-and-readers

      - alert: WeirConnectionsRunOut
        expr: weir_sql_connections / weir_sql_connections_limit > 0.8
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The ledger node of {{ $labels.instance }} has {{ $value | humanizePercentage }} of the clients that it takes.
          runbook: docs/runbook.md#producers-consumers-and-readers

      - alert: WeirRowsDoNotExpire
        expr: max by (job, table) (weir_table_floor_rising) == 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: The floor of {{ $labels.table }} stands still, as it does after a restore.
          runbook: docs/retention.md#how-the-floor-moves
