# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: each health code alerts after its delay, across a leader change, until it clears
    interval: 1m
    input_series:
      - {series: 'stripefs_health_check_failing{job="a", instance="m0", code="DATA_DAMAGED"}', values: 0x9 1x1 stale}
      - {series: 'stripefs_health_check_failing{job="a", instance="m1", code="DATA_DAMAGED"}', values: _x12 1x37 0x9}
      - {series: 'stripefs_health_check_failing{job="a", instance="m0", code="DATA_UNAVAILABLE"}', values: 0x9 1x1 stale}
      - {series: 'stripefs_health_check_failing{job="a", instance="m1", code="DATA_UNAVAILABLE"}', values: _x12 1x37 0x9}
      - {series: 'stripefs_health_check_failing{job="a", instance="m0", code="ARCHIVE_COPY_DAMAGED"}', values: 0x9 1x1 stale}
      - {series: 'stripefs_health_check_failing{job="a", instance="m1", code="ARCHIVE_COPY_DAMAGED"}', values: _x12 1x37 0x9}
      - {series: 'stripefs_health_check_failing{job="a", instance="m0", code="TOO_FEW_FAILURE_DOMAINS"}', values: 0x9 1x1 stale}
      - {series: 'stripefs_health_check_failing{job="a", instance="m1", code="TOO_FEW_FAILURE_DOMAINS"}', values: _x12 1x37 0x9}
      - {series: 'stripefs_health_check_failing{job="a", instance="m0", code="METADATA_ROLLED_BACK"}', values: 0x9 1x1 stale}
      - {series: 'stripefs_health_check_failing{job="a", instance="m1", code="METADATA_ROLLED_BACK"}', values: _x12 1x37 0x9}
      - {series: 'stripefs_health_check_failing{job="a", instance="m0", code="METADATA_UNVERIFIED"}', values: 0x9 1x1 stale}
      - {series: 'stripefs_health_check_failing{job="a", instance="m1", code="METADATA_UNVERIFIED"}', values: _x12 1x37 0x9}
      - {series: 'stripefs_health_check_failing{job="a", instance="m0", code="FAILURE_DOMAIN_SHARED"}', values: 0x9 1x1 stale}
      - {series: 'stripefs_health_check_failing{job="a", instance="m0", code="POOL_UNAVAILABLE"}', values: 0x9 1x1 stale}
      - {series: 'stripefs_health_check_failing{job="a", instance="m1", code="FAILURE_DOMAIN_SHARED"}', values: _x12 1x37 0x9}
      - {series: 'stripefs_health_check_failing{job="a", instance="m1", code="POOL_UNAVAILABLE"}', values: _x12 1x37 0x9}
      - {series: 'stripefs_health_check_failing{job="a", instance="m0", code="METADATA_REPLICA_DOWN"}', values: 0x9 1x1 stale}
      - {series: 'stripefs_health_check_failing{job="a", instance="m1", code="METADATA_REPLICA_DOWN"}', values: _x12 1x37 0x9}
      - {series: 'stripefs_health_check_failing{job="a", instance="m0", code="METADATA_REPLICA_JOINING"}', values: 0x9 1x1 stale}
      - {series: 'stripefs_health_check_failing{job="a", instance="m1", code="METADATA_REPLICA_JOINING"}', values: _x12 1x37 0x9}
      - {series: 'stripefs_health_check_failing{job="a", instance="m0", code="SERVER_DOWN"}', values: 0x9 1x1 stale}
      - {series: 'stripefs_health_check_failing{job="a", instance="m1", code="SERVER_DOWN"}', values: _x12 1x37 0x9}
      - {series: 'stripefs_health_check_failing{job="a", instance="m0", code="TARGET_FAILED"}', values: 0x9 1x1 stale}
      - {series: 'stripefs_health_check_failing{job="a", instance="m1", code="TARGET_FAILED"}', values: _x12 1x37 0x9}
      - {series: 'stripefs_health_check_failing{job="a", instance="m0", code="TARGET_STALLED"}', values: 0x9 1x1 stale}
      - {series: 'stripefs_health_check_failing{job="a", instance="m0", code="SERVER_SLOW"}', values: 0x9 1x1 stale}
      - {series: 'stripefs_health_check_failing{job="a", instance="m1", code="TARGET_STALLED"}', values: _x12 1x37 0x9}
      - {series: 'stripefs_health_check_failing{job="a", instance="m1", code="SERVER_SLOW"}', values: _x12 1x37 0x9}
      - {series: 'stripefs_health_check_failing{job="a", instance="m0", code="TARGET_NEARLY_FULL"}', values: 0x9 1x1 stale}
      - {series: 'stripefs_health_check_failing{job="a", instance="m1", code="TARGET_NEARLY_FULL"}', values: _x12 1x37 0x9}
      - {series: 'stripefs_health_check_failing{job="a", instance="m0", code="DRAIN_BLOCKED"}', values: 0x9 1x1 stale}
      - {series: 'stripefs_health_check_failing{job="a", instance="m1", code="DRAIN_BLOCKED"}', values: _x12 1x37 0x9}
      - {series: 'stripefs_health_check_failing{job="a", instance="m0", code="DATA_DEGRADED"}', values: 0x9 1x1 stale}
      - {series: 'stripefs_health_check_failing{job="a", instance="m1", code="DATA_DEGRADED"}', values: _x12 1x37 0x9}
      - {series: 'stripefs_health_check_failing{job="a", instance="m0", code="ARCHIVE_TIER_UNAVAILABLE"}', values: 0x9 1x1 stale}
      - {series: 'stripefs_health_check_failing{job="a", instance="m0", code="METADATA_BACKUP_FAILED"}', values: 0x9 1x1 stale}
      - {series: 'stripefs_health_check_failing{job="a", instance="m1", code="ARCHIVE_TIER_UNAVAILABLE"}', values: _x12 1x37 0x9}
      - {series: 'stripefs_health_check_failing{job="a", instance="m1", code="METADATA_BACKUP_FAILED"}', values: _x12 1x37 0x9}
      - {series: 'stripefs_health_check_failing{job="a", instance="m0", code="SCRUB_OVERDUE"}', values: 0x9 1x1 stale}
      - {series: 'stripefs_health_check_failing{job="a", instance="m1", code="SCRUB_OVERDUE"}', values: _x12 1x37 0x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", job="a"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", job="a"})
        eval_time: 14m
        exp_samples:
          - {labels: '{alertname="StripefsDataDamaged"}', value: 1}
          - {labels: '{alertname="StripefsDataUnavailable"}', value: 1}
          - {labels: '{alertname="StripefsArchiveCopyDamaged"}', value: 1}
          - {labels: '{alertname="StripefsTooFewFailureDomains"}', value: 1}
          - {labels: '{alertname="StripefsMetadataRolledBack"}', value: 1}
          - {labels: '{alertname="StripefsMetadataUnverified"}', value: 1}
          - {labels: '{alertname="StripefsTargetFailed"}', value: 1}
          - {labels: '{alertname="StripefsTargetStalled"}', value: 1}
          - {labels: '{alertname="StripefsServerSlow"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing", job="a"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="StripefsDataDamaged"}', value: 1}
          - {labels: '{alertname="StripefsDataUnavailable"}', value: 1}
          - {labels: '{alertname="StripefsArchiveCopyDamaged"}', value: 1}
          - {labels: '{alertname="StripefsTooFewFailureDomains"}', value: 1}
          - {labels: '{alertname="StripefsMetadataRolledBack"}', value: 1}
          - {labels: '{alertname="StripefsMetadataUnverified"}', value: 1}
          - {labels: '{alertname="StripefsFailureDomainShared"}', value: 1}
          - {labels: '{alertname="StripefsPoolUnavailable"}', value: 1}
          - {labels: '{alertname="StripefsMetadataReplicaDown"}', value: 1}
          - {labels: '{alertname="StripefsMetadataReplicaJoining"}', value: 1}
          - {labels: '{alertname="StripefsServerDown"}', value: 1}
          - {labels: '{alertname="StripefsTargetFailed"}', value: 1}
          - {labels: '{alertname="StripefsTargetStalled"}', value: 1}
          - {labels: '{alertname="StripefsServerSlow"}', value: 1}
          - {labels: '{alertname="StripefsTargetNearlyFull"}', value: 1}
          - {labels: '{alertname="StripefsDrainBlocked"}', value: 1}
          - {labels: '{alertname="StripefsDataDegraded"}', value: 1}
          - {labels: '{alertname="StripefsScrubOverdue"}', value: 1}
          - {labels: '{alertname="StripefsArchiveTierUnavailable"}', value: 1}
          - {labels: '{alertname="StripefsMetadataBackupFailed"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing", job="a"})
        eval_time: 51m
        exp_samples: []

  - name: a cluster without a leader alerts, whether or not its replicas can be scraped
    interval: 1m
    input_series:
      - {series: 'stripefs_metadata_leader{job="a", instance="m0"}', values: 1x4 0x5 1x9 stale}
      - {series: 'stripefs_metadata_leader{job="a", instance="m1"}', values: 0x20 stale}
      - {series: 'stripefs_metadata_leader{job="healthy", instance="m2"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", job="a"})
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", job="a"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="StripefsMetadataUnavailable"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing", job="a"})
        eval_time: 15m
        exp_samples: []
    alert_rule_test:
      - alertname: StripefsMetadataUnavailable
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: a, severity: critical, code: METADATA_UNAVAILABLE}
            exp_annotations:
              summary: No metadata replica leads, or none can be scraped.
              action: Start a majority of the metadata replicas.

  - name: the node alerts fire beyond their thresholds, and a wait for a lock is no slow call
    interval: 1m
    input_series:
      - {series: 'stripefs_metadata_leader{job="a", instance="m0"}', values: 1x60}
      - {series: 'stripefs_server_capacity_bytes{job="a"}', values: 100x60}
      - {series: 'stripefs_server_available_bytes{job="a"}', values: 15x19 14x40}
      - {series: 'stripefs_node_info{job="a", instance="c0"}', values: 1x60}
      - {series: 'process_max_fds{job="a", instance="c0"}', values: 100x60}
      - {series: 'process_open_fds{job="a", instance="c0"}', values: 80x19 81x40}
      - {series: 'stripefs_mount_lease_valid{job="a", instance="c0"}', values: 1x19 0x40}
      - {series: 'stripefs_mount_request_duration_seconds_count{job="a", operation="write"}', values: 0+10x60}
      - {series: 'stripefs_mount_request_duration_seconds_bucket{job="a", operation="write", le="5"}', values: 0+10x19 200+9x40}
      - {series: 'stripefs_mount_request_duration_seconds_count{job="a", operation="lock"}', values: 0+10x60}
      - {series: 'stripefs_mount_request_duration_seconds_bucket{job="a", operation="lock", le="5"}', values: 0x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", job="a"})
        eval_time: 19m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", job="a"})
        eval_time: 55m
        exp_samples:
          - {labels: '{alertname="StripefsClusterFilling"}', value: 1}
          - {labels: '{alertname="StripefsMountWithoutLease"}', value: 1}
          - {labels: '{alertname="StripefsMountSlowCalls"}', value: 1}
          - {labels: '{alertname="StripefsDescriptorsNearlyExhausted"}', value: 1}
