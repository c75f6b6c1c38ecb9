# Alert rules for a scrape job named "baton". docs/monitoring.md has the procedure for each.
groups:
  - name: baton-tenants
    rules:
      - alert: BatonTenantsUnavailable
        # An isolated controller counts only if no other one answers.
        expr: (max(baton_controller_unavailable_tenants unless on (instance) baton_controller_is_isolated == 1) or max(baton_controller_unavailable_tenants)) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} tenants are unavailable"}
      - alert: BatonTenantHasNoPrimary
        expr: avg by (tenant) (baton_keeper_log_is_writer_silent) > 0.5
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No agent has replaced the silent primary of {{ $labels.tenant }}"}
      - alert: BatonTenantHasNoQuorum
        expr: baton_controller_tenants_without_quorum > 0 and on (instance) baton_controller_is_leader == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Most keepers of {{ $value }} tenants are down"}
      - alert: BatonLogDiverged
        expr: max by (tenant) (baton_keeper_log_is_diverged) == 1
        labels: {severity: critical}
        annotations: {summary: "Two histories of {{ $labels.tenant }} have committed different WAL"}
      - alert: BatonTenantHasNoPageServer
        expr: max by (tenant) (baton_keeper_log_has_pageserver) == 0 and on (tenant) baton_compute_term
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No page server ingests the log of {{ $labels.tenant }}"}
      - alert: BatonBackupLagging
        expr: min by (tenant) (baton_controller_backup_lag_seconds) > 5
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The second bucket lacks {{ $value | humanizeDuration }} of {{ $labels.tenant }}"}
      - alert: BatonBackupUnattended
        expr: absent(baton_controller_is_backup_job_known == 1)
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "No controller can read the backup jobs, so a continuous backup may have stopped"}
      - alert: BatonLogQuotaNearlyFull
        expr: max by (tenant) (baton_keeper_log_quota_usage_ratio) > 0.6
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.tenant }} uses {{ $value | humanizePercentage }} of its log quota"}
      - alert: BatonStorageQuotaNearlyFull
        expr: max by (tenant) (baton_tenant_storage_quota_usage_ratio) >= 0.8
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.tenant }} uses {{ $value | humanizePercentage }} of its storage quota"}
      - alert: BatonWritesThrottled
        expr: baton_compute_is_throttled == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Writes of {{ $labels.tenant }} are throttled or rejected"}
      - alert: BatonCommitsSlow
        expr: histogram_quantile(0.99, sum by (tenant, le) (rate(baton_compute_commit_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 commit latency of {{ $labels.tenant }} is {{ $value | humanizeDuration }}"}
      - alert: BatonPageReadsSlow
        expr: histogram_quantile(0.99, sum by (tenant, le) (rate(baton_compute_page_wait_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 page wait of {{ $labels.tenant }} is {{ $value | humanizeDuration }}"}
      - alert: BatonFrequentSwaps
        expr: max by (tenant) (delta(baton_keeper_log_term[10m])) > 10
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.tenant }} had more than 10 terms in 10 minutes"}
      - alert: BatonReplicaLagging
        expr: max by (tenant) (baton_keeper_log_replica_lag_bytes) > 256 * 2^20
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A replica of {{ $labels.tenant }} is {{ $value | humanize1024 }}B behind"}
      - alert: BatonWraparoundNear
        expr: baton_compute_xid_age > 1e9
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.tenant }} has unfrozen ids of age {{ $value | humanize }}"}
      - alert: BatonSlotLagging
        expr: baton_compute_slot_lag_bytes > 4 * 2^30
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "A replication slot of {{ $labels.tenant }} retains {{ $value | humanize1024 }}B of WAL"}

  - name: baton-nodes
    rules:
      - alert: BatonNoProxyAnswers
        expr: absent(baton_node_info{role="proxy"})
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No proxy answers, so no client can connect"}
      - alert: BatonNodeUnhealthy
        expr: baton_node_is_healthy == 0 or baton_node_is_disk_slow == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} reports an error or a slow disk"}
      - alert: BatonCertificateExpiring
        expr: baton_proxy_certificate_expiry_seconds - time() < 14 * 86400
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 14 days"}
      - alert: BatonNodeDown
        expr: up{job="baton"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: BatonNodeRecovering
        expr: baton_node_is_recovering == 1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has not caught up for 30 minutes"}
      - alert: BatonKeeperLagging
        expr: max by (tenant) (baton_keeper_log_flush_lsn_bytes) - on (tenant) group_right baton_keeper_log_flush_lsn_bytes > 4 * 2^30
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is {{ $value | humanize1024 }}B behind on {{ $labels.tenant }}"}
      - alert: BatonKeeperDiskSlow
        expr: histogram_quantile(0.99, rate(baton_keeper_journal_sync_seconds_bucket[5m])) > 0.025
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 sync time of {{ $labels.instance }} is {{ $value | humanizeDuration }}"}
      - alert: BatonPageServerLagging
        expr: baton_pageserver_ingest_lag_bytes > 256 * 2^20 or baton_pageserver_upload_lag_bytes > 8 * 2^30
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is {{ $value | humanize1024 }}B behind on {{ $labels.tenant }}"}
      - alert: BatonObjectStorageRolledBack
        expr: increase(baton_pageserver_manifest_rollbacks_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} found object storage older than it was; keep its disk"}
      - alert: BatonUploadsFailing
        expr: rate(baton_keeper_upload_failures_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot upload WAL to object storage"}
      - alert: BatonDiskNearlyFull
        expr: baton_node_disk_available_bytes / baton_node_disk_capacity_bytes < 0.05
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free"}

  - name: baton-control-plane
    rules:
      - alert: BatonCatalogUnavailable
        expr: count(baton_node_is_catalog_current == 0) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} nodes cannot reach etcd, or etcd has lost its data"}
      - alert: BatonEtcdMemberDown
        expr: max by (member) (baton_controller_is_etcd_member_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The etcd member at {{ $labels.member }} is down or has no quorum"}
      - alert: BatonEtcdFull
        expr: increase(baton_controller_etcd_full_total[30m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} found etcd above its size quota"}
      - alert: BatonNoControllerLeads
        expr: absent(baton_controller_is_leader == 1)
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "No controller repairs the cluster"}
      - alert: BatonTenantsDegraded
        expr: baton_controller_degraded_tenants > 0 and on (instance) baton_controller_is_leader == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} tenants still depend on a node that is down"}
      - alert: BatonCatalogBackupOutdated
        expr: baton_controller_is_catalog_backed_up == 0 and on (instance) baton_controller_is_leader == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Object storage lacks the latest catalog"}
