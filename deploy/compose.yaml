# One Tidewater operator in a container. docs/releases.md says how to set it up.
name: tidewater
services:
  operator:
    image: tidewater:0.7.0
    # The image comes from docker load. One of this name on a registry is not ours.
    pull_policy: never
    command: [start, --config, /etc/tidewater/tidewater.toml]
    # A published port can hide clients' addresses, by which a busy node shares itself out.
    network_mode: host
    restart: unless-stopped
    stop_grace_period: 30s
    mem_limit: 6g
    read_only: true
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]
    ulimits: {nofile: 262144, core: 0}
    logging: {driver: local}
    volumes:
      # Docker must not make a missing folder: the node takes an empty one for leave to start without its data.
      - {type: bind, source: /var/lib/tidewater, target: /var/lib/tidewater, bind: {create_host_path: false}}
      - {type: bind, source: /etc/tidewater, target: /etc/tidewater, read_only: true}
      - {type: bind, source: /etc/tidewater/keys, target: /etc/tidewater/keys}
      - {type: bind, source: /etc/ssl/certs, target: /etc/ssl/certs, read_only: true}
