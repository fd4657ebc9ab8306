rule_files: [../../../../../../deploy/alarms.yml]
tests:
  - name: the leader publishes a late exposure, and dies before it is scraped
    interval: 1m
    input_series:
      - {series: 'skytile_survey_alerts_total{instance="a"}', values: 0 1000 2000 stale}
      - {series: 'skytile_survey_late_alerts_total{instance="a"}', values: 0 0 0 stale}
      - {series: 'skytile_survey_alerts_total{instance="b"}', values: 0 1000 2000 3000 4000}
      - {series: 'skytile_survey_late_alerts_total{instance="b"}', values: 0 0 0 1000 1000}
    alert_rule_test:
      - {eval_time: 2m, alertname: SkytilePromiseBroken, exp_alerts: []}
      - eval_time: 4m
        alertname: SkytilePromiseBroken
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Over 1% of the last hour's alerts took more than 60 s.}

  - name: an exposure waits for chips, and is then saved without them
    interval: 1m
    input_series:
      - {series: 'skytile_unsaved_wait_seconds{instance="leader"}', values: 3 45 0}
      - {series: 'skytile_unsaved_wait_seconds{instance="follower"}', values: NaN NaN NaN}
      - {series: 'skytile_missing_chips{instance="leader"}', values: 0 0 25}
    alert_rule_test:
      - {eval_time: 0s, alertname: SkytileExposureIsWaiting, exp_alerts: []}
      - {eval_time: 1m, alertname: SkytileChipsAreMissing, exp_alerts: []}
      - eval_time: 1m
        alertname: SkytileExposureIsWaiting
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: An exposure has waited 45s for chips or for its previous.}
      - eval_time: 2m
        alertname: SkytileChipsAreMissing
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: The last exposure was saved without 25 of its chips.}

  - name: a node restarts, long after some alerts were late
    interval: 1m
    input_series:
      - {series: skytile_survey_alerts_total, values: 5000 6000 stale _ 9000}
      - {series: skytile_survey_late_alerts_total, values: 1000 1000 stale _ 1000}
    alert_rule_test:
      - {eval_time: 4m, alertname: SkytilePromiseBroken, exp_alerts: []}

  - name: a restore lowers the totals, and then alerts are late
    interval: 1m
    input_series:
      - {series: skytile_survey_alerts_total, values: 900000 901000 stale 800000 801000 802000}
      - {series: skytile_survey_late_alerts_total, values: 0 0 stale 0 1000 2000}
    alert_rule_test:
      - eval_time: 5m
        alertname: SkytilePromiseBroken
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Over 1% of the last hour's alerts took more than 60 s.}

  - name: a restore lowers the totals, and nothing is late
    interval: 1m
    input_series:
      - {series: skytile_survey_alerts_total, values: 900000 901000 stale 800000 801000}
      - {series: skytile_survey_late_alerts_total, values: 90000 90000 stale 80000 80000}
    alert_rule_test:
      - {eval_time: 4m, alertname: SkytilePromiseBroken, exp_alerts: []}

  - name: the disks have free bytes, and take no files
    interval: 1m
    input_series:
      - {series: 'skytile_uploads_refused{instance="leader"}', values: 0 1 1 1}
    alert_rule_test:
      - {eval_time: 0s, alertname: SkytileUploadsRefused, exp_alerts: []}
      - eval_time: 2m
        alertname: SkytileUploadsRefused
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Too few voters can write to their disks, or a node cannot read its ingest token."}

  - name: a broker scrapes only its mirror, which falls behind
    interval: 1m
    input_series:
      - {series: 'up{job="skytile-mirror", instance="m"}', values: 1 1 1 1 1}
      - {series: 'skytile_mirror_ready{job="skytile-mirror", instance="m"}', values: 1 1 0 0 0}
    alert_rule_test:
      - {eval_time: 4m, alertname: SkytileNoLeader, exp_alerts: []}
      - {eval_time: 1m, alertname: SkytileMirrorNotReady, exp_alerts: []}
      - eval_time: 4m
        alertname: SkytileMirrorNotReady
        exp_alerts:
          - exp_labels: {severity: page, job: skytile-mirror, instance: m}
            exp_annotations: {summary: "The mirror m is down, behind or out of touch. Its /readyz says why."}

  - name: a mirror does not hide that every node is down
    interval: 1m
    input_series:
      - {series: 'up{job="skytile-mirror", instance="m"}', values: 1 1 1}
      - {series: 'up{job="skytile", instance="a"}', values: 0 0 0}
    alert_rule_test:
      - eval_time: 2m
        alertname: SkytileNoLeader
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No node leads the log, so no exposure can be saved."}

  - name: an exposure's positions are off
    interval: 1m
    input_series:
      - {series: 'skytile_new_objects_leap_exposure{instance="leader"}', values: 0 3456789}
      - {series: 'skytile_new_objects_leap_exposure{instance="follower"}', values: NaN NaN}
    alert_rule_test:
      - {eval_time: 0s, alertname: SkytileNewObjectsLeapt, exp_alerts: []}
      - eval_time: 1m
        alertname: SkytileNewObjectsLeapt
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: Exposure 3456789 founded far more objects than its field's last visits.}

  - name: alerts are late, and the scrape on the next whole minute fails
    interval: 5s
    input_series:
      - {series: skytile_survey_alerts_total, values: 1000x15 2000x7 stale 2000x20}
      - {series: skytile_survey_late_alerts_total, values: 0x15 1000x7 stale 1000x20}
    alert_rule_test:
      - eval_time: 3m
        alertname: SkytilePromiseBroken
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Over 1% of the last hour's alerts took more than 60 s.}

  - name: one node's scrapes fail now and then, and another restarts twice
    interval: 1m
    input_series:
      - {series: 'up{job="skytile", instance="a"}', values: 1 0 1 1 0 1 1 0 1}
      - {series: 'up{job="skytile", instance="b"}', values: 1 0 1 1 0 1 1 1 1}
    alert_rule_test:
      - eval_time: 8m
        alertname: SkytileScrapesFailing
        exp_alerts:
          - exp_labels: {severity: ticket, job: skytile, instance: a}
            exp_annotations: {summary: "Scrapes of a keep failing, which can hold back its other alarms."}

  - name: a manifest is refused, and later deleted
    interval: 1m
    input_series:
      - {series: 'skytile_watcher_refused{instance="summit"}', values: 0 2x9 0x5}
    alert_rule_test:
      - eval_time: 3m
        alertname: SkytileWatcherRefuses
        exp_alerts:
          - exp_labels: {severity: page, instance: summit}
            exp_annotations: {summary: "The watcher summit leaves 2 manifests unsent."}
      - {eval_time: 12m, alertname: SkytileWatcherRefuses, exp_alerts: []}
