# Prometheus alert rules. Scrape all nodes of one cluster in one job. `stripefs status` names the affected nodes.
groups:
  - name: stripefs-health
    rules:
      - alert: StripefsMetadataUnavailable
        expr: >-
          (group by (job) (last_over_time(stripefs_metadata_leader[1d])) unless on (job) stripefs_metadata_leader == 1)
          or absent_over_time(stripefs_metadata_leader[1d])
        for: 1m
        labels: {severity: critical, code: METADATA_UNAVAILABLE}
        annotations:
          summary: No metadata replica leads, or none can be scraped.
          action: Start a majority of the metadata replicas.
      - alert: StripefsDataDamaged
        expr: max by (job, code) (stripefs_health_check_failing{code="DATA_DAMAGED"}) == 1
        labels: {severity: critical}
        annotations:
          summary: Some bytes have no intact copy.
          action: Restart the servers that are down; otherwise restore the files from a backup.
      - alert: StripefsDataUnavailable
        expr: max by (job, code) (stripefs_health_check_failing{code="DATA_UNAVAILABLE"}) == 1
        labels: {severity: critical}
        annotations:
          summary: Some files cannot be read while their servers are offline.
          action: Bring back the servers that `stripefs status` names.
      - alert: StripefsArchiveCopyDamaged
        expr: max by (job, code) (stripefs_health_check_failing{code="ARCHIVE_COPY_DAMAGED"}) == 1
        labels: {severity: critical}
        annotations:
          summary: A restore needs an archive object that is missing or corrupt.
          action: Put the object back in the tier; otherwise delete the file.
      - alert: StripefsMetadataRolledBack
        expr: max by (job, code) (stripefs_health_check_failing{code="METADATA_ROLLED_BACK"}) == 1
        labels: {severity: critical}
        annotations:
          summary: The metadata is older than a target or the archive tier.
          action: Stop all metadata replicas, and put their newest directories back.
      - alert: StripefsMetadataUnverified
        expr: max by (job, code) (stripefs_health_check_failing{code="METADATA_UNVERIFIED"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Too few storage servers have confirmed that the metadata is current.
          action: Start half of the storage servers, or remove the lost ones.
      - alert: StripefsFailureDomainShared
        expr: max by (job, code) (stripefs_health_check_failing{code="FAILURE_DOMAIN_SHARED"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Some objects have two copies in one failure domain.
          action: Make space in another failure domain, or correct the server's failure_domain.
      - alert: StripefsPoolUnavailable
        expr: max by (job, code) (stripefs_health_check_failing{code="POOL_UNAVAILABLE"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Programs write to files of a pool that has too few servers.
          action: Start or add servers of the pool that `stripefs status` names, or select another pool.
      - alert: StripefsTooFewFailureDomains
        expr: max by (job, code) (stripefs_health_check_failing{code="TOO_FEW_FAILURE_DOMAINS"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Fewer than two failure domains can take new data.
          action: Start or add a storage server in another failure domain.
      - alert: StripefsMetadataReplicaDown
        expr: max by (job, code) (stripefs_health_check_failing{code="METADATA_REPLICA_DOWN"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The leader cannot reach a metadata replica.
          action: Restart or replace it.
      - alert: StripefsMetadataReplicaJoining
        expr: max by (job, code) (stripefs_health_check_failing{code="METADATA_REPLICA_JOINING"}) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: A metadata replica has not caught up.
          action: Check its log and its link to the leader.
      - alert: StripefsServerDown
        expr: max by (job, code) (stripefs_health_check_failing{code="SERVER_DOWN"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A storage server is down.
          action: Restart it, or run `stripefs server remove` if it is lost for good.
      - alert: StripefsTargetFailed
        expr: max by (job, code) (stripefs_health_check_failing{code="TARGET_FAILED"}) == 1
        labels: {severity: warning}
        annotations:
          summary: A disk has failed.
          action: Replace the disk and restart the server.
      - alert: StripefsTargetDamaged
        expr: max by (job, code) (stripefs_health_check_failing{code="TARGET_DAMAGED"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A disk has unreadable or corrupt data that is not repaired yet.
          action: Check the disk, and list the files with `stripefs fsck`.
      - alert: StripefsTargetStalled
        expr: max by (job, code) (stripefs_health_check_failing{code="TARGET_STALLED"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A disk has stopped completing writes.
          action: Check the disk and the server's kernel log.
      - alert: StripefsFlashFailed
        expr: max by (job, code) (stripefs_health_check_failing{code="FLASH_FAILED"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A server cannot use its flash directory, so its small writes are slow.
          action: Check the device, its mount and its free space.
      - alert: StripefsScrubOverdue
        expr: max by (job, code) (stripefs_health_check_failing{code="SCRUB_OVERDUE"}) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: A disk has data that was not verified within server.scrub_period_days.
          action: "`stripefs status` names the disk. Check it and its load."
      - alert: StripefsServerSlow
        expr: max by (job, code) (stripefs_health_check_failing{code="SERVER_SLOW"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A server's disk, link or CPU is far slower than those of its peers.
          action: "`stripefs status` names the server and the cause. Repair or drain it."
      - alert: StripefsTargetNearlyFull
        expr: max by (job, code) (stripefs_health_check_failing{code="TARGET_NEARLY_FULL"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Less than 5% of a target, or of what a pool offers, is available.
          action: Rebalance, delete files or add servers.
      - alert: StripefsDrainBlocked
        expr: max by (job, code) (stripefs_health_check_failing{code="DRAIN_BLOCKED"}) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A drain makes no progress.
          action: Remove the cause, or run `stripefs server drain --cancel`.
      - alert: StripefsDataDegraded
        expr: max by (job, code) (stripefs_health_check_failing{code="DATA_DEGRADED"}) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Some objects lack a complete copy.
          action: Stop no other server until the repair ends.
      - alert: StripefsArchiveTierUnavailable
        expr: max by (job, code) (stripefs_health_check_failing{code="ARCHIVE_TIER_UNAVAILABLE"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Requests to the archive tier fail.
          action: Check the tier and its keys.
      - alert: StripefsMetadataBackupFailed
        expr: max by (job, code) (stripefs_health_check_failing{code="METADATA_BACKUP_FAILED"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The periodic metadata backup cannot be written.
          action: Check the tier, and meanwhile run metadata backup with another destination.
  - name: stripefs-nodes
    rules:
      - alert: StripefsClusterFilling
        expr: sum by (job) (stripefs_server_available_bytes) / sum by (job) (stripefs_server_capacity_bytes) < 0.15
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Less than 15% of the cluster is free.
          action: Delete or release files, or add servers.
      - alert: StripefsMountWithoutLease
        expr: stripefs_mount_lease_valid == 0 and on (job) stripefs_metadata_leader == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A mount cannot renew its session.
          action: Check its link to the metadata replicas.
      - alert: StripefsMountSlowCalls
        expr: >-
          sum by (job) (increase(stripefs_mount_request_duration_seconds_count{operation!="lock"}[5m]))
          - sum by (job) (increase(stripefs_mount_request_duration_seconds_bucket{operation!="lock", le=~"5(.0)?"}[5m])) >= 1
        labels: {severity: warning}
        annotations:
          summary: Calls have taken over 5 s.
          action: Look for overload with `stripefs top`, and for "still waiting" in the logs of the mounts.
      - alert: StripefsDescriptorsNearlyExhausted
        expr: process_open_fds / process_max_fds > 0.8 and on (job, instance) stripefs_node_info
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node uses over 80% of its file descriptors.
          action: Raise its hard limit (LimitNOFILE).
