# A test network: four validators that hold the state, and a fifth that joins with an empty disk.
#
#     docker compose --file deploy/compose.yml up --build
#
# The joiner's status page is then at http://127.0.0.1:9012. All nodes share one volume, and so can
# read each other's keys: this is not for real money. It has not been run under Docker yet, though
# a test runs its commands. See "Run in containers" in docs/runbook.md.

name: kestrel

x-node: &node
  image: kestrel
  pull_policy: never
  volumes: ["homes:/var/lib/kestrel"]
  depends_on: {setup: {condition: service_completed_successfully}}
  restart: on-failure:5
  stop_grace_period: 30s
  ulimits: {nofile: 65536, core: 0}
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]

services:
  setup:
    image: kestrel
    build: {context: .., dockerfile: deploy/Dockerfile}
    pull_policy: build
    volumes: ["homes:/var/lib/kestrel"]
    healthcheck: {disable: true}
    entrypoint: ["sh", "-ec"]
    command:
      - |
        cd /var/lib/kestrel
        test -e nodes.json && exit
        printf '%s\n' validator0 validator1 validator2 validator3 joiner > hosts
        kestrel testnet . --validators 5 --blank 1 --accounts 100000 --hosts hosts --base-port 9000

  validator0:
    <<: *node
    environment: [KESTREL_HOME=/var/lib/kestrel/node0]
    ports: ["127.0.0.1:9000:9000"]
  validator1:
    <<: *node
    environment: [KESTREL_HOME=/var/lib/kestrel/node1]
  validator2:
    <<: *node
    environment: [KESTREL_HOME=/var/lib/kestrel/node2]
  validator3:
    <<: *node
    environment: [KESTREL_HOME=/var/lib/kestrel/node3]

  joiner:
    <<: *node
    environment: [KESTREL_HOME=/var/lib/kestrel/node4]
    depends_on: {validator0: {condition: service_healthy}}
    ports: ["127.0.0.1:9012:9012"]

volumes:
  homes:
