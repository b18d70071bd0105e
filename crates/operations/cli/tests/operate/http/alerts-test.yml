# When the alerts of deploy/alerts.yml fire, for `promtool test rules`.
rule_files: [../../../../../../deploy/alerts.yml]
evaluation_interval: 15s

tests:
  - name: one recovery pages nobody
    interval: 15s
    input_series:
      - { series: 'weir_lag_seconds{job="weir", instance="a"}', values: 5x10 19 34 5x30 }
      - { series: 'weir_lag_promise_seconds{job="weir", instance="a"}', values: 20x42 }
      - { series: 'weir_quorum{job="weir", instance="a"}', values: 1x42 }
      - { series: 'weir_quorum{job="weir", instance="cut off"}', values: 0x42 }
      - { series: 'weir_produce_errors_total{job="weir", instance="a", error="RequestTimedOut"}', values: 0x10 50 90x31 }
      - { series: 'weir_query_errors_total{job="weir", instance="a", sqlstate="57P03"}', values: 0x10 5 9x31 }
      - { series: 'weir_query_errors_total{job="weir", instance="a", sqlstate="42601"}', values: 0+5x42 }
      - { series: 'weir_consumer_lag_records{job="weir", instance="a", group="g", topic="t"}', values: 90000x42 }
    promql_expr_test:
      - { expr: 'max_over_time(ALERTS{alertstate="firing"}[10m])', eval_time: 10m, exp_samples: [] }

  - name: a cluster in trouble sets off each alert once
    interval: 15s
    input_series:
      - { series: 'weir_lag_seconds{job="weir", instance="a"}', values: 5+15x80 }
      - { series: 'weir_lag_seconds{job="weir", instance="b"}', values: 5+15x80 }
      - { series: 'weir_lag_promise_seconds{job="weir", instance="a"}', values: 20x80 }
      - { series: 'weir_precommitted_age_seconds{job="weir", instance="a"}', values: 0+15x80 }
      - { series: 'weir_missing_copies{job="weir", instance="a"}', values: 3x80 }
      - { series: 'weir_unavailable_files{job="weir", instance="a"}', values: 1x80 }
      - { series: 'weir_lag_drift_ratio{job="weir", instance="a"}', values: 0.5x80 }
      - { series: 'weir_input_room_seconds{job="weir", instance="a"}', values: 3600-15x80 }
      - { series: 'weir_full_stores{job="weir", instance="a"}', values: 1x80 }
      - { series: 'weir_machine_healthy{job="weir", instance="a", machine="m2"}', values: 0x80 }
      - { series: 'weir_disk_free_bytes{job="weir", instance="a"}', values: 1x80 }
      - { series: 'weir_disk_used_bytes{job="weir", instance="a"}', values: 9x80 }
      - { series: 'weir_certificate_expiry_timestamp_seconds{job="weir", instance="a"}', values: 86400x80 }
      - { series: 'weir_produce_errors_total{job="weir", instance="a", error="NotEnoughReplicas"}', values: 0+9x80 }
      - { series: 'weir_produce_errors_total{job="weir", instance="a", error="InvalidRecord"}', values: 0x60 1x19 }
      - { series: 'weir_produce_seconds_bucket{job="weir", instance="a", le="1.0"}', values: 0+90x80 }
      - { series: 'weir_produce_seconds_bucket{job="weir", instance="a", le="2.5"}', values: 0+100x80 }
      - { series: 'weir_produce_seconds_bucket{job="weir", instance="a", le="+Inf"}', values: 0+100x80 }
      - { series: 'weir_consumer_lag_records{job="weir", instance="a", group="g", topic="t"}', values: 0+20000x80 }
      - { series: 'weir_query_errors_total{job="weir", instance="a", sqlstate="57P03"}', values: 0+9x80 }
      - { series: 'weir_sql_connections{job="weir", instance="a"}', values: 90x80 }
      - { series: 'weir_sql_connections_limit{job="weir", instance="a"}', values: 100x80 }
      - { series: 'weir_bucket_failing{job="weir", instance="a"}', values: 1x80 }
      - { series: 'weir_failing_views{job="weir", instance="a"}', values: 1x80 }
      - { series: 'weir_jobs_not_running{job="weir", instance="a"}', values: 1x80 }
      - { series: 'weir_table_floor_rising{job="weir", instance="a", table="intervals"}', values: 0x80 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="WeirOutputIsLate"}', value: 1 }
          - { labels: '{alertname="WeirViewFails"}', value: 1 }
          - { labels: '{alertname="WeirBucketFails"}', value: 1 }
          - { labels: '{alertname="WeirAddedJobDoesNotRun"}', value: 1 }
          - { labels: '{alertname="WeirTransactionIsStuck"}', value: 1 }
          - { labels: '{alertname="WeirHasNoQuorum"}', value: 1 }
          - { labels: '{alertname="WeirFilesAreUnavailable"}', value: 1 }
          - { labels: '{alertname="WeirCopiesAreMissing"}', value: 1 }
          - { labels: '{alertname="WeirMachineIsAiling"}', value: 1 }
          - { labels: '{alertname="WeirDiskIsFilling"}', value: 1 }
          - { labels: '{alertname="WeirInputOutrunsJob"}', value: 1 }
          - { labels: '{alertname="WeirInputOutrunsDisks"}', value: 1 }
          - { labels: '{alertname="WeirStoresAreFull"}', value: 1 }
          - { labels: '{alertname="WeirCertificateExpires"}', value: 1 }
          - { labels: '{alertname="WeirProducersAreRefused"}', value: 1 }
          - { labels: '{alertname="WeirProducersSendBadBatches"}', value: 1 }
          - { labels: '{alertname="WeirProducersWait"}', value: 1 }
          - { labels: '{alertname="WeirConsumerFallsBehind"}', value: 1 }
          - { labels: '{alertname="WeirQueriesFail"}', value: 1 }
          - { labels: '{alertname="WeirConnectionsRunOut"}', value: 1 }
          - { labels: '{alertname="WeirRowsDoNotExpire"}', value: 1 }

  - name: only the cluster that was never backed up is told so
    interval: 1m
    input_series:
      - { series: 'weir_quorum{job="with", instance="a"}', values: 1x70 }
      - { series: 'weir_backup_age_seconds{job="with", instance="a"}', values: 10x70 }
      - { series: 'weir_quorum{job="without", instance="a"}', values: 1x70 }
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{ labels: '{alertname="WeirHasNoBackup", job="without"}', value: 1 }]
