/** Positions, cones and the HEALPix cells that divide the sky into tiles. */
package skytile.sky;
