/* Whether calls have changed anything that the top level made. It is all that one call can leave for another.

   A state is some objects and variables, which it keeps alive, with a list of what they held. */

/* Stands for a built-in that is only made on first use, which is no change. */
#define NOT_YET_MADE JS_EXCEPTION

struct State {
    /* Objects and variables, and the names of globals. */
    DynBuf holders, globals;
    DynBuf contents;
    /* If it is of all that exists. A module that is imported later has state of its own. */
    size_t module_count;
};

/* Makes a list of contents, or checks one. */
struct Listing {
    JSContext *ctx;
    DynBuf *contents;
    bool is_check, differs;
    /* How many values it has come to, and how many bytes of buffers. */
    size_t count, bytes;
    /* It lists no more values than this. */
    size_t most;
};

#define FOR_EACH_IN(type, item, list) for (type *item = (type *)(list).buf; (uint8_t *)item < (list).buf + (list).size; item++)

static bool is_identical(JSValue before, JSValue now) {
    if (JS_VALUE_GET_TAG(before) != JS_VALUE_GET_TAG(now))
        return false;
    /* Other values leave a part of their word unset. */
    bool fills_word = JS_VALUE_HAS_REF_COUNT(now) || JS_TAG_IS_FLOAT64(JS_VALUE_GET_TAG(now));
    return fills_word ? JS_VALUE_GET_PTR(before) == JS_VALUE_GET_PTR(now) : JS_VALUE_GET_INT(before) == JS_VALUE_GET_INT(now);
}

static INLINE void list_value(struct Listing *list, JSValue value) {
    size_t index = list->count++;
    JSValue *before = (JSValue *)list->contents->buf;
    if (list->is_check)
        list->differs |= index >= list->contents->size / sizeof(value) || !(is_identical(before[index], value) || JS_IsException(before[index]));
    else if (index < list->most && !dbuf_put(list->contents, (uint8_t *)&value, sizeof(value)))
        /* So that no other value takes its address. */
        js_dup(value);
}

static void list_reference(struct Listing *list, JSObject *object) {
    list_value(list, object ? JS_MKPTR(JS_TAG_OBJECT, object) : JS_NULL);
}

/* FNV-1a. */
#define EMPTY_HASH 0xcbf29ce484222325
#define MIX(hash, byte) (((hash) ^ (byte)) * 0x100000001b3)

static void list_hash(struct Listing *list, uint64_t hash) {
    list_value(list, js_float64(uint64_as_float64(hash)));
}

static void list_bytes(struct Listing *list, JSArrayBuffer *buffer) {
    uint64_t hash = MIX(EMPTY_HASH, buffer->detached);
    for (int index = 0; index < buffer->byte_length; index++)
        hash = MIX(hash, buffer->data[index]);
    list->bytes += buffer->byte_length;
    list_hash(list, hash);
}

static INLINE void list_property(struct Listing *list, JSShapeProperty *key, JSProperty *property) {
    /* A name is listed as its string, which keeps its number from being used again. */
    bool has_string = key->atom != JS_ATOM_NULL && !__JS_AtomIsTaggedInt(key->atom);
    list_value(list, has_string ? JS_MKPTR(JS_TAG_SYMBOL, list->ctx->rt->atom_array[key->atom]) : js_int32(key->atom));
    switch (key->flags & JS_PROP_TMASK) {
    case JS_PROP_NORMAL:
        return list_value(list, property->u.value);
    case JS_PROP_AUTOINIT:
        return list_value(list, NOT_YET_MADE);
    case JS_PROP_GETSET:
        list_reference(list, property->u.getset.getter);
        return list_reference(list, property->u.getset.setter);
    default:
        return list_value(list, js_float64((uintptr_t)property->u.var_ref));
    }
}

/* False if it cannot tell. */
static bool list_object(struct Listing *list, JSObject *object) {
    JSShapeProperty *keys = get_shape_prop(object->shape);
    list_reference(list, object->shape->proto);
    uint64_t attributes = MIX(EMPTY_HASH, object->extensible);
    for (int index = 0; index < object->shape->prop_count; index++) {
        list_property(list, &keys[index], &object->prop[index]);
        attributes = MIX(attributes, keys[index].flags & JS_PROP_C_W_E);
    }
    list_hash(list, attributes);
    struct list_head *link;
    switch (object->class_id) {
    case JS_CLASS_ARRAY:
    case JS_CLASS_ARGUMENTS:
        for (uint32_t index = 0; object->fast_array && index < object->u.array.count; index++)
            list_value(list, object->u.array.u.values[index]);
        return true;
    case JS_CLASS_MAP ... JS_CLASS_WEAKSET:
        list_for_each(link, &object->u.map_state->records) {
            JSMapRecord *record = list_entry(link, JSMapRecord, link);
            list_value(list, record->empty ? JS_UNINITIALIZED : record->key);
            list_value(list, record->empty ? JS_UNINITIALIZED : record->value);
        }
        return true;
    case JS_CLASS_ARRAY_BUFFER:
    case JS_CLASS_SHARED_ARRAY_BUFFER:
        list_bytes(list, object->u.array_buffer);
        return true;
    case JS_CLASS_DATE:
        list_value(list, object->u.object_data);
        return true;
    case JS_CLASS_REGEXP:
        list_value(list, object->u.regexp.pattern ? JS_MKPTR(JS_TAG_STRING, object->u.regexp.pattern) : JS_NULL);
        list_value(list, object->u.regexp.bytecode ? JS_MKPTR(JS_TAG_STRING, object->u.regexp.bytecode) : JS_NULL);
        return true;
    case JS_CLASS_PROXY:
        list_value(list, js_int32(object->u.proxy_data->is_revoked));
        return true;
    case JS_CLASS_DISPOSABLE_STACK:
    case JS_CLASS_ASYNC_DISPOSABLE_STACK: {
        JSDisposableStack *stack = object->u.opaque;
        list_value(list, js_int32(stack && !stack->disposed ? stack->resource_count : -1));
        return true;
    }
    case JS_CLASS_PROMISE:
        list_value(list, js_int32(object->u.promise_data->promise_state));
        return true;
    case JS_CLASS_ITERATOR_CONCAT ... JS_CLASS_GENERATOR:
    case JS_CLASS_ASYNC_GENERATOR:
        return false;
    default:
        return true;
    }
}

static bool list_contents(struct Listing *list, struct State *state) {
    JSObject *global = JS_VALUE_GET_OBJ(list->ctx->global_obj);
    list_reference(list, global->shape->proto);
    list_value(list, js_int32(list->ctx->rt->extras.first_writes));
    FOR_EACH_IN(JSGCObjectHeader *, holder, state->holders) {
        if (JS_GC_TYPE(*holder) == JS_GC_OBJ_TYPE_VAR_REF)
            list_value(list, *((JSVarRef *)*holder)->pvalue);
        else if (JS_GC_TYPE(*holder) == JS_GC_OBJ_TYPE_JS_OBJECT && !list_object(list, (JSObject *)*holder))
            return false;
    }
    FOR_EACH_IN(JSAtom, name, state->globals) {
        JSProperty *property;
        JSShapeProperty *key = find_own_property(&property, global, *name);
        list_value(list, js_int32(key ? key->flags & JS_PROP_C_W_E : -1 - global->extensible));
        if (key)
            list_property(list, key, property);
    }
    return !dbuf_error(list->contents) && !dbuf_error(&state->holders) && !dbuf_error(&state->globals);
}

static struct State *new_state(JSContext *ctx) {
    struct State *state = js_mallocz_rt(ctx->rt, sizeof(*state));
    if (state) {
        js_dbuf_init(ctx, &state->holders);
        js_dbuf_init(ctx, &state->globals);
        js_dbuf_init(ctx, &state->contents);
    }
    return state;
}

static void hold(struct State *state, JSGCObjectHeader *holder) {
    if (!dbuf_put(&state->holders, (uint8_t *)&holder, sizeof(holder)))
        JS_REF_COUNT(holder)++;
}

static size_t count_modules(JSContext *ctx) {
    size_t count = 0;
    struct list_head *link;
    list_for_each(link, &ctx->loaded_modules)
        count++;
    return count;
}

/* Of all that exists. Null if no later comparison could tell. It is freed with the engine. */
struct State *hence_note_state(JSContext *ctx) {
    struct State *state = new_state(ctx);
    if (!state)
        return NULL;
    struct list_head *link;
    /* Variables first, as they are the likeliest to keep a `ctx`. */
    for (int are_objects = 0; are_objects < 2; are_objects++) {
        list_for_each(link, &ctx->rt->gc_obj_list) {
            JSGCObjectHeader *holder = list_entry(link, JSGCObjectHeader, link);
            if (JS_GC_TYPE(holder) == (are_objects ? JS_GC_OBJ_TYPE_JS_OBJECT : JS_GC_OBJ_TYPE_VAR_REF))
                hold(state, holder);
        }
    }
    state->module_count = count_modules(ctx);
    return list_contents(&(struct Listing){ctx, &state->contents, .most = SIZE_MAX}, state) ? state : NULL;
}

bool hence_is_state_unchanged(JSContext *ctx, struct State *state) {
    if (!state || (state->module_count && state->module_count != count_modules(ctx)))
        return false;
    struct Listing list = {ctx, &state->contents, .is_check = true};
    return list_contents(&list, state) && !list.differs && list.count * sizeof(JSValue) == state->contents.size;
}
