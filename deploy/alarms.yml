# Example Prometheus rules. They expect every node to be scraped under the job name "skytile",
# every mirror under "skytile-mirror", and the telescope's watcher under "skytile-watcher".
# docs/operators/runbook.md says what to do about each.
groups:
  - name: skytile
    rules:
      - alert: SkytileAlertsAreWaiting
        expr: max(skytile_oldest_unpublished_seconds) > 20
        labels: {severity: page}
        annotations:
          summary: A saved exposure has waited {{ $value | humanizeDuration }}, of the 60 s promised.

      - alert: SkytilePromiseBroken
        # Each minute's rise. A restore lowers the totals, which increase() would count anew from 0.
        # A failed scrape hides a series from a plain selector, so both sides take its last value.
        expr: >
          max(sum_over_time(clamp_min(last_over_time(skytile_survey_late_alerts_total[1h])
            - last_over_time(skytile_survey_late_alerts_total[1h] offset 1m), 0)[1h:1m]))
          > 0.01 * max(sum_over_time(clamp_min(last_over_time(skytile_survey_alerts_total[1h])
            - last_over_time(skytile_survey_alerts_total[1h] offset 1m), 0)[1h:1m]))
        labels: {severity: page}
        annotations:
          summary: Over 1% of the last hour's alerts took more than 60 s.

      - alert: SkytileNoLeader
        # A site that scrapes mirrors and no node has no leader to miss.
        expr: >
          (max(skytile_is_leader) or vector(0)) == 0
          unless on() (up{job="skytile-mirror"} unless on() up{job="skytile"})
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No node leads the log, so no exposure can be saved.

      - alert: SkytileUploadsRefused
        expr: max(skytile_uploads_refused > 0)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: Too few voters can write to their disks, or a node cannot read its ingest token.

      - alert: SkytileExposureIsWaiting
        expr: max(skytile_unsaved_wait_seconds > 20)
        labels: {severity: page}
        annotations:
          summary: An exposure has waited {{ $value | humanizeDuration }} for chips or for its previous.

      - alert: SkytileChipsAreMissing
        expr: max(skytile_missing_chips > 0)
        labels: {severity: page}
        annotations:
          summary: The last exposure was saved without {{ $value }} of its chips.

      - alert: SkytileShardsUnavailable
        expr: max(skytile_shards_unavailable > 0)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards have no replica that answers, so publishing has stopped."

      - alert: SkytileBacklogNearItsBound
        expr: max(skytile_backlog_exposures / skytile_backlog_max_exposures) > 0.5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The backlog is past half of the bound at which exposures are refused.

      - alert: SkytilePastCapacity
        expr: skytile_delivery_late_seconds > 10
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} hands alerts {{ $value }} s late to readers that keep up."

      - alert: SkytileSubscribersLate
        expr: sum(skytile_streams_late) > 0.1 * sum(skytile_streams_open)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} subscribers are reading, and are over 60 s behind."

      - alert: SkytileStreamsRefused
        expr: >
          increase(skytile_streams_refused_total[5m]) > 10
          or sum without (limit) (increase(skytile_limit_refused_total[5m])) > 10
          or sum without (limit) (increase(skytile_limit_evicted_total[5m])) > 10
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing or cutting subscribers."

      - alert: SkytileWatcherIsHolding
        expr: skytile_watcher_held_seconds > 90
        labels: {severity: page}
        annotations:
          summary: "The watcher {{ $labels.instance }} has saved nothing of its queue for {{ $value | humanizeDuration }}."

      - alert: SkytileWatcherRefuses
        expr: skytile_watcher_refused > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The watcher {{ $labels.instance }} leaves {{ $value }} manifests unsent."

      - alert: SkytileWatcherIsDown
        expr: up{job="skytile-watcher"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The watcher {{ $labels.instance }} does not answer, so exposures may be waiting at the telescope."

      - alert: SkytileMirrorNotReady
        expr: skytile_mirror_ready == 0 or up{job="skytile-mirror"} == 0
        for: 45s
        labels: {severity: page}
        annotations:
          summary: "The mirror {{ $labels.instance }} is down, behind or out of touch. Its /readyz says why."

      - alert: SkytileNewObjectsLeapt
        expr: max(skytile_new_objects_leap_exposure > 0)
        labels: {severity: ticket}
        annotations:
          summary: Exposure {{ printf "%.0f" $value }} founded far more objects than its field's last visits.

      - alert: SkytileNodeAway
        expr: max(skytile_nodes_unreachable > 0)
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes are down or catching up, so the next failure may delay alerts."

      - alert: SkytileNodeRestarting
        expr: changes(process_start_time_seconds{job=~"skytile|skytile-mirror"}[15m]) > 2
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting."

      - alert: SkytileScrapesFailing
        # Each failed scrape starts the "for" of the other rules again.
        expr: changes(up{job=~"skytile|skytile-mirror|skytile-watcher"}[15m]) > 4
        labels: {severity: ticket}
        annotations:
          summary: "Scrapes of {{ $labels.instance }} keep failing, which can hold back its other alarms."

      - alert: SkytileDiskFilling
        expr: skytile_disk_free_bytes < 0.15 * skytile_disk_size_bytes
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has under 15% of its disk left."
