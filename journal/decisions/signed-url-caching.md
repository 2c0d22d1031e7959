# Caching of responses to tokens and presigned URLs

## Problem

Responses had `Last-Modified` and no `Cache-Control`, so browsers cached them heuristically, and a slide opened after its token had expired.
A tile's own `public, max-age` did the same in shared caches, which see no `Authorization` header on such a request.

## Options

| Header | Why not |
|---|---|
| `private, max-age=` the token's remaining time | It outlasts a revocation and a delete. A browser may also serve a stale entry on history navigation, and does for `fetch` with `force-cache`. |
| `private, no-cache` | The bytes stay on the viewer's disk, and `force-cache` still returns them. |
| `private, no-store` | Chosen. |

The cost is that a viewer downloads a tile again once it has left the viewer's own memory. That extra read load was not measured.
Requests that are signed in the header keep the tile's headers.
