# An example for Prometheus. Put your own machines' names below, and copy alarms.yml and the
# cluster's secrets/ca.pem beside this file. Check it with: promtool check config prometheus.yml
global:
  # The promise is a minute, and the first alarm is due after 20 s.
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alarms.yml]

alerting:
  alertmanagers:
    - static_configs:
        - targets: [localhost:9093]

# The alarms rely on these job names.
scrape_configs:
  - job_name: skytile
    scheme: https
    tls_config:
      ca_file: ca.pem
      # A node shows its own certificate for this name, even if it has another for the public.
      server_name: node.skytile.invalid
    static_configs:
      - targets: [sky0.example.org:7400, sky1.example.org:7400, sky2.example.org:7400]

  # skytile ingest --watch --metrics 0.0.0.0:7490
  - job_name: skytile-watcher
    static_configs:
      - targets: [telescope.example.org:7490]

  # skytile mirror --listen 0.0.0.0 --port 7500. A broker needs only this job.
  - job_name: skytile-mirror
    static_configs:
      - targets: [mirror.example.org:7500]
