package skytile.save.access;

import skytile.cluster.FeatureLevel;

/** The {@link FeatureLevel} of the survey's cluster, which had no higher one so long ago. */
public record SurveyLevel(int featureLevel, long ageMillis) {}
