# rise-rate-from-a-twin

**Found by** an independent test, after a like fault in other brokers. A fading star passed the trigger for rising ones.

**Cause.** The summary counted every detection of an exposure, and broke ties of time by id.

**Fix.** [Recipe 3](../recipe-3.md). Alerts of recipes 1 and 2 keep their bytes, and so keep the fault.

**Tests.** In `RecipeTest`: `fromRecipe3OnWeakerTwinsChangeNoSummary` and `fromRecipe3OnTheOrderOfExposuresWithOneTimeChangesNoSummary`.
