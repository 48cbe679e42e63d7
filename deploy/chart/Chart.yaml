apiVersion: v2
name: shardroot
description: A pool of Shardroot partitions in three zones, with its catalogue, spares and gateways
version: 0.7.0
appVersion: 0.7.0
kubeVersion: ">=1.30.0-0"
