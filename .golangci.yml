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
        - pattern: ^codec\.(Index|Version|Block\w*|Slide\w*)Record(Kind)?\b
          msg: Only package tileindex keys and encodes the records of the index.
    misspell:
      # The technical term for each everyday word, in comments, messages and names of one word.
      extra-words:
        - {typo: folder, correction: directory}
        - {typo: folders, correction: directories}
        - {typo: founder, correction: bootstrap}
        - {typo: lent, correction: referenced}
        - {typo: patience, correction: timeout}
        - {typo: wanted, correction: expected}
        - {typo: wedged, correction: stalled}
        - {typo: witness, correction: voter}
  exclusions:
    presets: [std-error-handling]
    rules:
      - path: internal/shard/tileindex/
        linters: [forbidigo]
formatters:
  enable: [gofmt]
