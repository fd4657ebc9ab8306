/** The framing of an Avro container, which the clients and the nodes both read. */
package skytile.avro;
