/* A write barrier on the built-ins, which any code can reach without naming them. See rule 250.

   They are too many to compare at each lookup of a memo. So each is *pristine* until the first write to it, and holds
   only other built-ins until then. From then on it counts among what every memo can reach. */

/* The edits call this before each kind of write to an object's properties, prototype or extensibility. */
static INLINE void note_write(JSContext *ctx, JSObject *object) {
    if (unlikely(object->is_pristine)) {
        object->is_pristine = false;
        ctx->rt->extras.first_writes++;
    }
}

static void mark_built_in(JSObject *object) {
    object->is_built_in = true;
    /* `Array.prototype` is an array, and the barrier does not cover elements. */
    object->is_pristine = object->class_id != JS_CLASS_ARRAY;
}

/* Marks all that exists, before any of the app's code has run. Globals are watched by their names instead. */
void hence_mark_built_ins(JSContext *ctx) {
    struct list_head *link;
    list_for_each(link, &ctx->rt->gc_obj_list) {
        JSObject *object = (JSObject *)list_entry(link, JSGCObjectHeader, link);
        if (JS_GC_TYPE(object) == JS_GC_OBJ_TYPE_JS_OBJECT && !is_object(ctx->global_obj, object))
            mark_built_in(object);
    }
}

/* Most built-ins are made here, on first use. */
static int REPLACES(JS_AutoInitProperty)(JSContext *ctx, JSObject *holder, JSAtom name, JSProperty *property,
                                         JSShapeProperty *key) {
    int failed = stock_JS_AutoInitProperty(ctx, holder, name, property, key);
    if (!failed && JS_IsObject(property->u.value) && (holder->is_built_in || is_object(ctx->global_obj, holder)))
        mark_built_in(JS_VALUE_GET_OBJ(property->u.value));
    return failed;
}
