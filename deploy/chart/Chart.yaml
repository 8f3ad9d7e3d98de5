apiVersion: v2
name: hence
description: Short TypeScript functions over shared state, with causal consistency
type: application
version: 0.1.0
kubeVersion: ">=1.27.0-0"
