/** What a mirror pulls: the news of saved and decided exposures, and their files. */
package skytile.publish.feed;
