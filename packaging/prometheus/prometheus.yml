# Beside this file: `baton monitoring targets > targets.json` and `baton monitoring token > token`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: baton
    authorization: {credentials_file: token}
    file_sd_configs:
      - files: [targets.json]
