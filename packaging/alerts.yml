# Prometheus alert rules. docs/MONITORING.md has the scrape configuration, and docs/RUNBOOK.md a page for each.
# Any daemon serves /metrics/cluster. Scrape two or more: `max without (instance)` merges their answers.
groups:
  - name: stripeline
    rules:
      - alert: StripelineUnavailable
        expr: min without (instance) (stripeline_health{state="unavailable"}) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Calls are waiting, for too many servers are down. Run `stripeline status`.
          runbook: RUNBOOK.md#too-many-servers-are-down

      - alert: StripelineNotReporting
        expr: absent(stripeline_health)
        for: 5m
        labels: { severity: page }
        annotations:
          summary: No daemon answers at /metrics/cluster.
          runbook: RUNBOOK.md#the-metadata-service-does-not-answer

      - alert: StripelineServerDown
        expr: max without (instance) (stripeline_server_down unless stripeline_server_maintenance == 1) == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.address }} is down, and could not be replaced."
          runbook: RUNBOOK.md#a-server-is-down

      - alert: StripelineServerReplaced
        expr: max without (instance) (stripeline_server_replaced) == 1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.address }} is down, and its data was rebuilt elsewhere. Mend it or remove it."
          runbook: RUNBOOK.md#a-server-is-down

      - alert: StripelineServerAwaited
        expr: max without (instance) (stripeline_server_awaited) == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Some calls or repairs wait until {{ $labels.address }} returns or is removed."
          runbook: RUNBOOK.md#a-server-is-awaited

      - alert: StripelineDegraded
        expr: >
          min without (instance) (stripeline_health{state="degraded"}) == 1
          unless on (job) stripeline_server_maintenance == 1
        for: 6h
        labels: { severity: ticket }
        annotations:
          summary: The cluster has not been whole for six hours. Run `stripeline status`.
          runbook: RUNBOOK.md#a-rebuild-does-not-finish

      - alert: StripelineVoterLost
        expr: max without (instance) (stripeline_voters_whole) == 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: A voter of the metadata service is down, and could not be replaced.
          runbook: RUNBOOK.md#a-server-is-down

      - alert: StripelineMetadataNodeDown
        expr: min without (instance) (stripeline_metadata_node_down) == 1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: No metadata node is up, so a storage server leads. Start one, with its own directory or an empty one.
          runbook: RUNBOOK.md#the-metadata-service-does-not-answer

      - alert: StripelineBackupOld
        expr: min without (instance) (stripeline_backup_age_seconds) > 3600
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: The metadata has no recent automatic backup. The storage servers' logs say why.
          runbook: RUNBOOK.md#backing-up-the-metadata

      - alert: StripelineRebuildStuck
        expr: >
          max without (instance) (stripeline_rebuild_remaining_bytes) > 0
          and max without (instance) (stripeline_rebuild_bytes_per_second) == 0
        for: 15m
        labels: { severity: page }
        annotations:
          summary: Fragments are missing, and none is being healed.
          runbook: RUNBOOK.md#a-rebuild-does-not-finish

      - alert: StripelineServerSlow
        expr: max without (instance) (avg_over_time(stripeline_server_slow[1h])) > 0.02
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.address }} keeps falling far behind its peers."
          runbook: RUNBOOK.md#a-checkpoint-was-slow

      - alert: StripelineDiskFilling
        expr: max without (instance) (stripeline_server_full_ratio unless stripeline_server_replaced == 1) > 0.85
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.address }} is more than 85% full."
          runbook: RUNBOOK.md#a-disk-is-full

      - alert: StripelineDamageFound
        expr: max without (instance) (delta(stripeline_server_rotten_fragments[1h])) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.address }} found fragments that fail their checksums."
          runbook: RUNBOOK.md#a-disk-is-damaging-data
