version: "2"
run:
  allow-parallel-runners: true
  build-tags: [browser]
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, forbidigo, gocritic, misspell, nilerr, nolintlint, revive, unconvert, unparam]
  settings:
    forbidigo:
      forbid:
        - pattern: ^codec\.(Index|Block\w*|Slide\w*)Record(Kind)?\b
          msg: Only package tileindex keys and encodes the records of the index.
  exclusions:
    presets: [std-error-handling]
    rules:
      - path: internal/shard/tileindex/
        linters: [forbidigo]
formatters:
  enable: [gofmt]
