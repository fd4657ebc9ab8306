# Tiling: nested HEALPix

## The problem

One grid has three jobs. It cuts the sky into tiles that owners hold. It names objects, since an id is the cell of
the first detection. And sorted ids are the only spatial index that the store has. The second job makes the choice
permanent: the grid cannot change by a bit once an alert is out.

## The options

I wrote the cell function of each scheme in a few lines of Java, all on `StrictMath`, and measured them at about
12.6 million cells (HEALPix order 10). "Near an edge" is the share of 200,000 random positions with another tile
within 2 arcsec. HTM has no level of that size, so its level 10 was probed with a radius scaled to match. Times are
for an id of about 60 bits, best of seven, on a shared machine. They time my plain versions, not the schemes' own
libraries; HTM in particular can be made faster.

| scheme | largest cell / smallest | near an edge | ns for an id | a tile is one range of ids |
| --- | --- | --- | --- | --- |
| HEALPix, nested | 1 (by construction) | 3.9% | 46 | yes, at every order |
| HTM (triangles) | 2.11 | 4.5% | 1,249 | yes |
| S2 (cube, quadratic warp) | 2.09 | 3.9% | 97 | yes |
| Q3C (cube, no warp) | 5.19 | 3.8% | 141 | yes |
| declination zones, cut into near squares | 1.07 | 3.8% | 34 | only for one tile size |

I expected HEALPix's skewed polar cells to cost it noticeably more edge. They do not: all four-sided schemes are
within 0.2 points. Edges depend on the tile's size, and hardly on the scheme:

| HEALPix order | 6 | 8 | 10 | 12 | 13 |
| --- | --- | --- | --- | --- | --- |
| near an edge | 0.24% | 1.0% | 3.9% | 15% | 29% |

At order 10 that is 16,000 detections in a crowded exposure, so an edge is an everyday case under any scheme. That is
why the association rule does not mention tiles at all.

## The choice

HEALPix. Zones are as even and a little faster, but do not nest, so ids would depend on the tile size. Equal area
matters less than its fame suggests: the sky's own density varies tenfold and more, and hashing tiles into shards is what
evens the load. What decided was that astronomers already hold HEALPix. A MOC is a set of ranges of our ids, and healpy
turns an `objectId` into a position.

## What it took

The project has its own 140 lines of HEALPix, because no dependency may ever move an id. They agree with healpy 1.20 on
all 550 committed vectors at order 29, and a digest of 100,000 ids and distances pins the bits. The colatitude is
computed the way healpy does it, not as sin(dec), so that a position exactly on the equator falls on the same side.

There are two covers, and neither uses neighbour tables for cells:

- `Cone` descends from the 12 faces and asks only how far a cell's centre is. It works for any radius, but evaluates
  hundreds of centres, which is far too slow for 400,000 detections.
- `Squares` bounds a small cone by a square in a face's own grid, from the largest gradient of the projection (1.021
  sides a radian in the belt, 1.452 in the caps), and unfolds the next face when the square sticks out. It needs no
  trigonometry.

Both are tested against brute force at the poles and at every corner and edge of a face. To see that those tests bite, I
lowered the caps' bound to 1.3, dropped the second unfolding, and lowered the cone's cell radius from 1.1 to 0.95. Each
was caught.
