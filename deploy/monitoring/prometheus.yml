# A Prometheus on the operator's own machine. The alerts and the dashboard expect the job name.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: tidewater
    static_configs:
      - targets: ["127.0.0.1:7102"] # admin_listen
      # - targets: ["10.0.0.2:7105"] # each separate door's
      # - targets: ["127.0.0.1:7106"] # each follower's
